#include "simulation/label_generator.h"

#include <fmt/format.h>

#include "protocol/labels.h"

namespace snapknn::simulation {

LabelGenerator::LabelGenerator(Random& random)
    : random_(random),
      language_count_(random.DrawOneOf({2, 5, 40})),
      creator_count_(random.DrawOneOf({0, 4, 100, 3000})),
      unlabeled_fraction_(random.DrawOneOf({0.0, 0.1, 0.9})),
      unfiltered_fraction_(random.DrawOneOf({0.05, 0.5})) {}

std::string LabelGenerator::DrawLanguage() {
  return fmt::format("lang:{}", random_.DrawIndex(1 + random_.DrawIndex(language_count_)));
}

std::string LabelGenerator::DrawCreator() {
  return fmt::format("creator:{}", random_.DrawIndex(creator_count_ + 1));
}

std::string LabelGenerator::DrawLabels() {
  if (random_.DrawBool(unlabeled_fraction_)) return {};
  std::vector<std::string> labels;
  for (int count = random_.DrawOneOf({0, 1, 1, 1, 1, 1, 1, 2}); count > 0; --count)
    labels.push_back(DrawLanguage());
  if (random_.DrawBool(0.7)) labels.emplace_back("all ages");
  if (creator_count_ > 0) labels.push_back(DrawCreator());
  if (random_.DrawBool(0.01)) labels.emplace_back(kMaxLabelBytes, 'x');
  return EncodeLabels(labels);
}

std::string LabelGenerator::DrawFilter() {
  if (random_.DrawBool(unfiltered_fraction_)) return {};
  std::vector<std::vector<std::string>> any_of;
  std::vector<std::string> none_of;
  const auto add_labels = [&](std::vector<std::string>& labels, int count, auto draw_label) {
    while (count-- > 0) labels.push_back((this->*draw_label)());
  };
  for (int count = random_.DrawOneOf({0, 1, 1, 1, 1, 2}); count > 0; --count)
    add_labels(any_of.emplace_back(), random_.DrawOneOf({1, 1, 3}), &LabelGenerator::DrawLanguage);
  if (random_.DrawBool(0.1))
    add_labels(any_of.emplace_back(), random_.DrawOneOf({1, 20}), &LabelGenerator::DrawCreator);
  if (random_.DrawBool(0.3))
    (random_.DrawBool(0.8) ? any_of.emplace_back() : none_of).emplace_back("all ages");
  if (random_.DrawBool(0.03))
    any_of.push_back({random_.DrawBool() ? "mistyped" : std::string(kMaxLabelBytes, 'x')});
  add_labels(none_of, random_.DrawOneOf({0, 0, 0, 1, 10}), &LabelGenerator::DrawCreator);
  if (random_.DrawBool(0.1)) none_of.push_back(DrawLanguage());
  return EncodeFilter(any_of, none_of);
}

std::string LabelGenerator::DrawUniqueFilter() {
  return EncodeFilter({}, {fmt::format("{:016x}", random_.DrawBits())});
}

}  // namespace snapknn::simulation
