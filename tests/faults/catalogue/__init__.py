"""Every fault that the injector can make. None loses more than a save is promised to survive.

Each heals itself. The seed fixes which come and how long they last; whom they strike also depends
on who leads and who computes at that moment.
"""

from catalogue import (  # noqa: F401
    bad_machines, chores, crashes, losses, partitions, shortages, storage, transfers, unsaved,
)
from catalogue.entries import CATALOGUE, fault

__all__ = ["CATALOGUE", "fault"]
