# A parent that was laminar by descent was taken for turbulent

**Found by.** A model that read the conversion.

**How it showed.** A laminar flow under a gradient was branched, and that branch was branched to a flow rate. The second factor
came from the turbulent speed of its gradient, which is a fraction of the laminar one. A job's field was then scaled down again, and a file was refused for its units.

**Cause.** Only `initial.kind = "laminar"` showed that a flow was laminar, and a branch has another kind.

**Fix.** Between a gradient and a flow rate, the field's own bulk velocity says which of the two speeds it has. A save
records it, and a file's is summed. The other use of that guess, the swing of a tide, went with
[the bending of starts](../inherited-phases.md).

A mark that passes from parent to child lost. A user may add a disturbance to a laminar file, a turbulent flow may decay, and no older
field has the mark.

**Test.** `test_a_parent_that_is_laminar_by_descent_is_converted_as_a_laminar_one`.

**Cost.** For a branch that waits for its parent, `plan` has no field yet, and can give only the rule.
