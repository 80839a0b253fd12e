"""The list of faults, which each joins as it is defined."""

from collections.abc import Callable
from dataclasses import dataclass

from injector import Injector

Make = Callable[[Injector], None]


@dataclass(frozen=True)
class Entry:
    make: Make
    weight: int  # with none, it comes once in each round of a study
    loses_data: bool  # so redundancy must be whole before it, and is awaited after it
    needs_isolation: bool
    needs_unsaved_steps: bool
    is_of_storage: bool  # it comes only on request, and its workers load sick_disk.c


CATALOGUE: dict[str, Entry] = {}


def fault(
    weight: int, loses_data: bool = False, isolated: bool = False, unsaved: bool = False,
    storage: bool = False,
) -> Callable[[Make], Make]:
    def register(make: Make) -> Make:
        CATALOGUE[make.__name__] = Entry(make, weight, loses_data, isolated, unsaved, storage)
        return make

    return register
