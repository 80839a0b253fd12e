// The bytes of what workers and the leader say to each other. flat_codec.hpp has the encoding, and
// flat.cpp lists the types.
#pragma once

#include "base/bytes.hpp"

namespace millrace::inline protocol {

template <class T>
Bytes flatten(const T& value);

// Throws if the bytes are malformed.
template <class T>
T unflatten(ByteView bytes);

}  // namespace millrace::inline protocol
