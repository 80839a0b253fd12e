// Shortens a message of doubles without loss. Neighbouring values are of like size, so four bits
// can stand for an exponent's eleven. Anything else comes back too, but is not shortened.
#pragma once

#include "messages/mesh.hpp"

namespace millrace::inline messages {

Message packed(Mesh& mesh, Message message);

// Throws if `packed` cannot have made it.
Message unpacked(Mesh& mesh, Message message);

}  // namespace millrace::inline messages
