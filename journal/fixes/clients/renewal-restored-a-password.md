# Renewing certificates restored a retired password

An independent model tester of the operator's procedures rotated the admin password in `hosts/HOST/credentials`, renewed the certificates, and deployed that directory. The old password worked again.

`GenerateCertificates` overwrote each host's credentials with the directory's own file. If that file was missing, it also replaced all three passwords.

It now writes only files that do not exist, and builds missing credentials from the remaining copies or password files. No rule can tell which of two differing copies is current, so it adds no host
while they differ. It cannot see a rotation on the machine alone, so after a renewal it tells the operator to copy only the certificate and its key.

The tests are in `tests/tools/test_certificate_renewal.py`. The cost: a rerun no longer distributes an edit of the directory's file, and warns about the difference instead.
