// The room on a node's disk. Its *floor* is the room for the next saves of running jobs. A folder
// of files holds that, so that other programs cannot take it. *Blanks* are copies of dead saves,
// which the next save overwrites, so that their room is never free. One more file holds the rest:
// its size is what is wanted, and its allocated part is what is held.
//
// These take a storage folder, and serve any thread or process.
#pragma once

#include <functional>
#include <stdexcept>

#include "base/file.hpp"
#include "saving/dataset.hpp"

namespace millrace::inline saving {

struct NoRoom : std::runtime_error {
  using std::runtime_error::runtime_error;
};
// It says nothing of the room for saves.
struct NoRoomAboveFloor : NoRoom {
  using NoRoom::NoRoom;
};

// For a file's name and the list of its blocks.
inline constexpr Index kRoomBesideAFile = 32 << 10;

Path floor_path(const Path& folder);
// The file that the next save's shard overwrites: a dead save's, or one made for the purpose. Its
// pages are already in the cache, and on a virtual machine new ones can take ten times as long. It
// counts towards the floor.
Path spare_path(const Path& folder);

// How much of a disk's `free` bytes copies may take.
Index room_for_copies(Index free, Index capacity);
Index room_for_copies(const Path& folder);

// False only if the disk is full: a file system that cannot allocate room works without.
bool allocate(const File& file, Index bytes);

// Has `take` allocate so many bytes, if there is room for them. Otherwise it throws NoRoom, which
// names `what` they are for. `take` may be asked for a growing part of them, and returns whether it
// now has that.
void take_room(const Path& folder, Index bytes, WriteClass purpose, std::string_view what,
               const std::function<bool(Index)>& take);
// On a disk without free room, cuts a file to so many bytes, and gives the floor what that frees.
void shrink_for_floor(const Path& folder, const Path& path, Index bytes);

// Moves a blank of about so many bytes to `path`, if there is one. Returns whether it did.
bool take_blank(const Path& folder, const Path& path, Index bytes);

// Tries the disk within the floor, which frees nothing. False if that holds less than `bytes`.
bool try_writing_in_floor(const Path& folder, Index bytes);

// Holds as much of `asked` as fits, and returns how much that is.
Index hold_floor(const Path& folder, Index asked);
// Deletes a file or a folder. What that frees goes to the floor first, however full the disk is.
void remove_for_floor(const Path& folder, const Path& path);

// The bytes that the floor and the spare take.
Index bytes_set_aside(const Path& folder);

}  // namespace millrace::inline saving
