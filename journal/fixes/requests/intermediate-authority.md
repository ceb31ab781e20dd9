# An intermediate authority was no trust anchor

**Symptom.** A cluster whose `ca.pem` held only an intermediate authority never started. Adding the root made it start, and gave every sibling authority full access.

**Cause.** OpenSSL requires a self-signed anchor unless `X509_V_FLAG_PARTIAL_CHAIN` is set. etcd has no such rule.

**Fix.** The nodes, the tools and the Python client set that flag.

**Test.** `test_intermediate_authority_is_a_trust_anchor_that_excludes_its_siblings` runs such a cluster, and offers a sibling's complete chain to every peer port.
