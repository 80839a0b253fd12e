// A cluster's dataset, read straight from its workers, or through a coordinator where they are out
// of reach.
#pragma once

#include "cluster/client/transfer.hpp"
#include "files/export/export.hpp"

namespace millrace::inline client {

StoredDataset open_dataset(const std::shared_ptr<Transfer>& transfer, const DatasetId& id);

Manifest manifest_of(Transfer& transfer, const DatasetId& id);

}  // namespace millrace::inline client
