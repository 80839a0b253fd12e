// Rows as bytes, for the coordinators' log and for clients. Packed rows can be joined end to end.
//
// A plain row (version 1) is its step, which is positive, and the 11 columns that it has always
// had. Rows with any other columns come in a table (version 2): -2, the count of rows, the bytes of
// the names, the names as a CBOR list, and then each row's step and values. Rows may be
// followed by their seals (version 3): -3, their count, and the seal of each. Every number has 8
// bytes, and is little-endian.
#pragma once

#include <span>
#include <vector>

#include "case/row.hpp"

namespace millrace::inline cases {

Bytes pack_rows(std::span<const Row> rows);
Bytes pack_sealed_rows(std::span<const Row> rows);
// Leaves out any column that version 1 lacks.
Bytes pack_plain_rows(std::span<const Row> rows);

// Adds them to `rows`, each with the seal that was packed, or else a new one. Throws if they are
// cut short, or of a newer version.
void unpack_rows(ByteView packed, std::vector<Row>& rows);

// Throws WrongBits unless `packed` has those rows as they were when they were sealed. Call it once
// `packed` has a checksum of its own, so that no moment is left out.
void require_packed(ByteView packed, std::span<const Row> rows);

}  // namespace millrace::inline cases
