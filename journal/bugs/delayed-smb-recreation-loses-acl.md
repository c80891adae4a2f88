# An SMB save by deletion and a late creation loses the ACL

**Found by.** An independent, model-run test of the mount and of SMB, as a suspicion.

**How it showed.** Alice deleted a document whose ACL admitted only her, and created it again 6 s later. Bob could read it. The report also named a failover between the two calls; in the script that case fails at 2f11672 and passes now.

**Cause.** [The earlier fix](smb-replacement-loses-acl.md) takes the deleted document from the edit session of its name, which has ended by then.
A rename to a backup, a temporary file that is renamed into place, a mode and a creation in another office failed in the same way.

**Fix.** The deletion itself keeps the permissions, in the hub's entry of the name, until the name's next change. They restrict the next file that the same user puts there.
A longer timer was rejected, because a plot can take any time. The filer keeps nothing for a file with only its directory's ACL, for a rename over another document, or for a user who may not edit the file.

**Cost.** A user who deletes or renames a restricted file and later creates an unrelated one under its name gets a restricted file, and must set its ACL.
`Mutation` and `Entry` have `removed_permissions`.

**Test.** `delayed_smb_recreation_loses_acl`, `removed_document_restricts_successor`.
