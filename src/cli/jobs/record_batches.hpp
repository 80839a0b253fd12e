// A job's planes, boxes and probes in S3. A file there cannot grow, so each batch has a folder of
// its own, which is named after the steps that it spans and the records that it has.
#pragma once

#include "cli/jobs/s3_output.hpp"

namespace millrace::inline cli {

// Sends what `write` puts into the folder that it is given, which is the records up to step `last`.
// It replaces earlier commands' batches within those steps. A file of theirs that has anything more
// is kept in `earlier`.
void send_batch(S3Output& s3, Step last, const std::function<void(const Path&)>& write);

}  // namespace millrace::inline cli
