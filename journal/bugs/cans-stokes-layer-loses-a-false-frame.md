# A Stokes layer from CaNS lost a false frame

**Found by** a model that tested the fixes of starts.

**How it showed.** Without input.nml, u was moved by about a tenth.

**Cause.** The swing that can hide below the first centre was not allowed for.

**Fix.** For an offset within that swing, millrace asks for initial.wall_velocity.

**Test.** `test_a_stokes_layer_loses_no_frame` in tests/system/test_doubtful_inputs.py.

**Cost.** Such a start needs that key.
