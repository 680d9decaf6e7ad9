# A backup missed an edit of the site's policy or accounts

**Found by** a model, and reproduced on real processes.

**How it showed.** An account was added, and a backup was then taken from a folder with the earlier `site.toml`. The site that was restored from it lacked the account.

**Cause.** The file came from the caller's folder, and only its nodes were compared with the site's.

**Fix.** The backup has the file that the parent's leader runs on. The caller's is kept if it has later changes of nodes, since the roster is the caller's, and for a site of an earlier format, which cannot be asked.

**Turned down.** Refusing a folder that differs would stop backups between an edit and its restart.

**Test.** `TestABackupFromAnOldFolderHasTheSiteFileInForce`.

**Cost.** One request, and a replica keeps the file's text. An edit of policy that no restart has put in force is not in the backup.
