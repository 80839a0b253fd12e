# Naming the machine behind a damaged message

A damaged message rolled the job back, but the leader said only that its workers had lost touch, and `nodes` said nothing. So a card that spoils one message a day would never be found.

| Option | Outcome |
| --- | --- |
| A strike for the sender, or for both ends | Not built. The fault may be the receiver's or a switch's, and two strikes drain. One bad card would drain its sound neighbours |
| The blame that a lost link gets | What there was. It halves in ten minutes, and a new leader forgets it |
| **A count in both ends' stored records, by the other end** | Chosen. The machine that they have in common stands out, and from its second message it is the one that is blamed |

Nothing is drained, since a damaged message costs time and never a result.
