# No command replaces the administrator's token

A model that tested the operator's tools noted this by reading. It is so, and no page promises such a command.
A coordinator knows that token only by the SHA-256 digest in its cluster folder, which it reads at its start. So by
reading, a new digest in every coordinator's folder and a restart replace it. That was not tried.
