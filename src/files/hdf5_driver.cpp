#include "files/hdf5_driver.hpp"

#include <hdf5.h>

#include <limits>
#include <system_error>

namespace millrace::inline files::hdf5 {
namespace {

using Shared = std::shared_ptr<GrowingFile>;

struct OpenFile : H5FD_t {
  Shared file;
  haddr_t allocated = 0;
};

OpenFile& own(H5FD_t* opened) { return *static_cast<OpenFile*>(opened); }
const OpenFile& own(const H5FD_t* opened) { return *static_cast<const OpenFile*>(opened); }

// No exception may pass through the library.
herr_t status_of(const auto& action) {
  try {
    action();
    return 0;
  } catch (const std::system_error& error) {
    errno = error.code().value();
  } catch (const std::exception&) {
    errno = EIO;
  }
  return -1;
}

// Nothing may change before what it refers to. The superblock gives the file's size, which bounds
// all addresses. The chunks' indexes, whose blocks begin with "EA", only ever gain entries. The
// datasets' headers give their lengths, which makes those entries count.
int turn_of(H5FD_mem_t kind, haddr_t address, ByteView bytes) {
  if (address == 0) return 0;
  return kind != H5FD_MEM_OHDR || text_of(bytes).starts_with("EA") ? 1 : 2;
}

H5FD_class_t driver_class() {
  H5FD_class_t driver{};
#ifdef H5FD_CLASS_VERSION  // from HDF5 1.14
  driver.version = H5FD_CLASS_VERSION;
  driver.value = H5_VFD_RESERVED;  // the first number that is free for any use
#endif
  driver.name = "millrace_growing";
  driver.maxaddr = std::numeric_limits<Index>::max();
  driver.fc_degree = H5F_CLOSE_STRONG;  // which closes its datasets too
  driver.fapl_size = sizeof(const Shared*);
  driver.open = [](const char*, unsigned, hid_t access, haddr_t) -> H5FD_t* {
    return new OpenFile{{}, **static_cast<const Shared* const*>(H5Pget_driver_info(access))};
  };
  driver.close = [](H5FD_t* opened) {
    delete &own(opened);
    return herr_t{0};
  };
  driver.get_eoa = [](const H5FD_t* opened, H5FD_mem_t) { return own(opened).allocated; };
  driver.set_eoa = [](H5FD_t* opened, H5FD_mem_t, haddr_t end) {
    own(opened).allocated = end;
    return herr_t{0};
  };
  driver.get_eof = [](const H5FD_t* opened, H5FD_mem_t) {
    return static_cast<haddr_t>(own(opened).file->size());
  };
  driver.truncate = [](H5FD_t* opened, hid_t, hbool_t) {
    own(opened).file->resize(static_cast<Index>(own(opened).allocated));
    return herr_t{0};
  };
  driver.read = [](H5FD_t* opened, H5FD_mem_t, hid_t, haddr_t address, size_t size, void* into) {
    return status_of([&] {
      own(opened).file->read_at(static_cast<Index>(address),
                                {static_cast<std::uint8_t*>(into), size});
    });
  };
  driver.write = [](H5FD_t* opened, H5FD_mem_t kind, hid_t, haddr_t address, size_t size,
                    const void* from) {
    const ByteView bytes(static_cast<const std::uint8_t*>(from), size);
    return status_of([&] {
      own(opened).file->write_at(static_cast<Index>(address), bytes, turn_of(kind, address, bytes));
    });
  };
  return driver;
}

}  // namespace

int use_growing_file(const Object& access, const Shared& file) {
  static const H5FD_class_t kClass = driver_class();
  static const hid_t kDriver = H5FDregister(&kClass);
  const Shared* const given = &file;
  return H5Pset_driver(access.id(), kDriver, static_cast<const void*>(&given));
}

}  // namespace millrace::inline files::hdf5
