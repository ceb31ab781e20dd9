// The labels and filters of the workload, in their encodings.
#pragma once

#include <string>

#include "simulation/random.h"

namespace snapknn::simulation {

// A seed has its own number of languages and creators, and its own shares of rows without labels or filters.
// So filters pass anything from all items to none.
class LabelGenerator {
 public:
  explicit LabelGenerator(Random& random);

  std::string DrawLabels();
  std::string DrawFilter();
  // Returns a filter with a label of kUniqueLabelBytes whose bytes occur in no other write.
  std::string DrawUniqueFilter();

  static constexpr size_t kUniqueLabelBytes = 16;

 private:
  std::string DrawLanguage();
  std::string DrawCreator();

  Random& random_;
  size_t language_count_;
  size_t creator_count_;
  double unlabeled_fraction_;
  double unfiltered_fraction_;
};

}  // namespace snapknn::simulation
