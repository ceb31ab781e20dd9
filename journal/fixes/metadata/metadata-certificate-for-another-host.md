# A certificate for another host hid lost redundancy

## How it showed

A model tester of the metadata members started a member whose `node.pem` did not cover its host. It served, and `status` showed no problem.

## Cause

The supervisors and nodes compare no host names, but etcd does when it connects to a peer. A follower receives entries over a connection that it opens itself, so it works
as long as the leader's certificate is right. Two such members cannot connect to each other, and none can be sent a snapshot.

## Fix

`snapknn metadata` refuses such a certificate, unless it is the only member. The check follows Go's `VerifyHostname`. OpenSSL's `X509_check_host` would refuse `*.snapknn-metadata`,
the wildcard of the Kubernetes instructions, which has only one further label.

## Tests

`test_member_refuses_the_certificate_of_another_host` fails without the fix. `test_usable_certificates_are_accepted` and `PeerCertificateTest` cover what must keep working.

## Cost

A certificate with the host only in its common name is refused, although an etcd built with Go 1.14 or earlier accepts it. The check runs at startup only.
