# Five small holes in logins and secrets

**How it showed.** A user of LDAP gave herself a password, which worked once she had left `berth_ldap`. `PASSWORD 'md5...'` made the hash the password. `CONNECTION LIMIT 0` left the console open. A token made a role with an empty name. A key without `aws_` in a misspelt call showed in `system.queries`.
An outside test of rights saw each once at c10d57bf, and the tests here reproduced them.

**Cause.** Each check knew one form: a password was ignored only while its role was in the group, only SCRAM was known as a hash, only sessions took a seat, any claim was a name, and only four words began a secret.

**Fix.** A role that leaves its provider's group loses its password. Refusing to set one would have left those that are stored already. An MD5 hash is refused. A limit of 0 refuses every request. A provider makes no role that SQL cannot name. Any word that ends as a key's name does, with a value after it, ends the text that is shown.

**Test.** `tests/test_side_doors.py` and `tests/test_single_sign_on.py`.

**Cost.** A query that compares a column called `session_token` is shown only up to that word.
