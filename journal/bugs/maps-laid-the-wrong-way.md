# Maps were laid the wrong way

Found by a model, before any release had maps.

**Symptom.** These were accepted without a word. Dimensions (X, Z) were transposed. A force by (y, x) became one by z and x. A falling
coordinate, or a geographer's y, mirrored the ground. A coarse map of the whole box was repeated as a tile. A misspelt force was left out.

**Cause.** The reader knew only the names x, y and z, and read no coordinates.

**Fix.** It shares the start fields' rule for names, takes named axes in any order, and refuses the rest. `test_maps.py` has each.
Taking y for z would suit geographers, but their y points north and z south, and the mirror matters under rotation.
