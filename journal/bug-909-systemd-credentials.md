# Bug 909: secrets from systemd's LoadCredential= were refused

**Cause.** systemd gives a service its credential as a root-owned file with an ACL entry for the service's user. `stat` then shows the ACL's mask in the group bits, 0440, although no group has access.

**Fix.** `keys.CheckSecretMode` allows the group's read bit if the ACL has one named user, no named group and nothing for the owning group. `doctor` had its own copy of the old check, and now uses this one.

**Rejected.** Allowing 0440 accepts a key that a whole group can read. Trusting `$CREDENTIALS_DIRECTORY` fails for `doctor`, which runs outside the service; for the same reason the named user need not be the caller.

**Test.** `TestSecretFileMayAdmitOneUserByItsACL` sets real ACLs. It was not run under systemd itself.
