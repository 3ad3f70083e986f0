#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <memory>

namespace overlay::datapath {

/// An immutable byte range whose copies share one buffer.
class SharedBytes {
 public:
  SharedBytes() = default;
  template <std::contiguous_iterator Iterator>
  SharedBytes(Iterator first, Iterator last) : size_(last - first) {
    auto buffer = std::make_shared_for_overwrite<uint8_t[]>(size_);
    std::copy_n(reinterpret_cast<const uint8_t*>(std::to_address(first)), size_, buffer.get());
    buffer_ = std::move(buffer);
  }

  const uint8_t* data() const { return buffer_.get(); }
  size_t size() const { return size_; }
  const uint8_t* begin() const { return data(); }
  const uint8_t* end() const { return data() + size_; }

 private:
  std::shared_ptr<const uint8_t[]> buffer_;
  size_t size_ = 0;
};

}  // namespace overlay::datapath
