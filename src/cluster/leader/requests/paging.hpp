// Cuts a long list down to one page.
#pragma once

#include <algorithm>

#include "cluster/leader/state/selection.hpp"

namespace millrace::leader {

// Takes time in proportion to the list, wherever the page lies.
template <class Item, class Order>
void keep_page(std::vector<Item>& items, const Paging& page, const Order& comes_before) {
  const Index first = std::min(page.offset, std::ssize(items));
  const Index count = std::min(page.limit, std::ssize(items) - first);
  if (first > 0) std::ranges::nth_element(items, items.begin() + first, comes_before);
  items.erase(items.begin(), items.begin() + first);
  std::ranges::partial_sort(items, items.begin() + count, comes_before);
  items.resize(count);
}

}  // namespace millrace::leader
