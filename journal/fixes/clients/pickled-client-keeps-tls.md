# A pickled client sent its password in plaintext

A model tester of the clients pickled a client whose TLS came from `$SNAPKNN_TLS_CA_FILE`, and loaded it in a worker without that variable. The pickle had the password argument,
but no TLS setting.

The pickle now records the variable's path. The loading process prefers its own variable, since its file may be elsewhere, and fails before it connects if neither file exists.
The test is `test_pickled_client_keeps_the_authority_of_the_variable`. There is no cost.
