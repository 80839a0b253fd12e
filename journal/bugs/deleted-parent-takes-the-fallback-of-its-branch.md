# Deleting a parent took the fallback of its branch

**Found by.** A model that tested the core under faults.

**How it showed.** One lost disk then destroyed the branch.

**Cause.** The fallback and the recipes belong to the parent.

**Fix.** `delete` is refused while a branch may have to begin at a save that is weaker than such a fallback. Handing them on would
need a rebuild for a job that no longer exists.

**Test.** `WeakSaves.AParentCannotBeDeletedWhileItsBranchReliesOnItsFallback`. A first try also refused for a fallback that was
gone for good, which `OutputSchedules` caught.

**Cost.** That refusal.
