# The target of a repair that was called off was not recorded

**Found by.** A model that read the code.

**How it showed.** Only in a unit test. A worker had a fragment, and was neither named nor a former holder.

**Cause.** Only a repair's report recorded anything.

**Fix.** Whenever a repair ends, its targets that the manifest does not name become former holders. A repair that dies with its
leader is still known only once its target calls. Storing each repair before it begins would double the writes of manifests, for
copies on which no protection was ever shown.

**Test.** `CalledOffRepairs.TheirTargetsAreRememberedAsHolders`.

**Cost.** One more write of the record after such a repair.
