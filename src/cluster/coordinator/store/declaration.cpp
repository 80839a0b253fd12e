#include "cluster/coordinator/store/declaration.hpp"

#include "base/error.hpp"

namespace millrace::coordinator {
namespace {

constexpr const char* kRestoreFile = "restore-from";
constexpr const char* kSurvivorFile = "sole-survivor";

}  // namespace

void declare_restore(const Path& data_folder, const std::string& source) {
  if (!std::filesystem::exists(data_folder / "coordinator.lock") &&
      !std::filesystem::exists(data_folder / "disk.json"))
    fail<BadInput>("{} is not a coordinator's data folder", data_folder.string());
  write_file_durably(data_folder / kRestoreFile, bytes_of(source));
}

std::optional<Declaration> read_declaration(const Path& data_folder, const std::string& name) {
  const bool is_survivor = std::filesystem::exists(data_folder / kSurvivorFile);
  if (const Path file = data_folder / kRestoreFile; std::filesystem::exists(file))
    return Declaration{.is_restored = true, .is_source = is_survivor || read_file(file) == name};
  return is_survivor ? std::optional(Declaration{.is_source = true}) : std::nullopt;
}

void remove_declaration(const Path& data_folder) {
  if (std::filesystem::remove(data_folder / kRestoreFile) +
          std::filesystem::remove(data_folder / kSurvivorFile) >
      0)
    sync_folder(data_folder);
}

}  // namespace millrace::coordinator
