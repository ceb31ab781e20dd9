// Saves the item and ball indexes of a region as sections of bytes, and loads them without encoding a row.
// docs/internals/index-images.md describes the design.
#pragma once

#include <deque>
#include <functional>

#include "index/categorized_ball_index.h"
#include "index/index_image_codec.h"

namespace snapknn::index {

// The sections of one table and its codes. Their numbers count from 0 in the order of writing.
struct TableManifest {
  uint64_t row_id_limit = 0;
  uint64_t row_count = 0;
  std::vector<uint32_t> row_sections;  // A row's state is in the first of these that has it.
  uint32_t outline_section = 0;
  std::vector<uint32_t> subtree_sections;
  std::vector<RowId> freed_rows;  // Their codes may be outdated.
};

// The indexes may change between the calls. A row that changes after it was written is written again, so the
// image has their state at the last call. The last section is the manifest. The indexes must outlive the
// writer, and can have only one at a time.
class IndexImageWriter {
 public:
  // A cell's center or a transform's origin may be the vector of one user. With `refits_balls`, the writer
  // first refits the indexes that have removed a ball since their fit, so the image reveals none of those.
  IndexImageWriter(CategorizedItemIndex& items, CategorizedBallIndex& balls, size_t section_bytes,
                   bool refits_balls = false)
      : items_(items), balls_(balls), section_bytes_(section_bytes), refits_balls_(refits_balls) {}

  bool IsFinished() const { return is_finished_; }
  // If this holds, the sections may have balls that were removed during the writing.
  bool HasRewrittenBalls() const { return std::ranges::any_of(tables_[1], &Table::has_rewritten_rows); }
  // If this holds, the sections may reveal balls that were removed since the fit of their index.
  bool HasOutdatedBallFit() const { return std::ranges::any_of(tables_[1], &Table::has_outdated_fit); }
  // Returns the next sections, which total about `max_bytes`. They may be none, if a refit had to advance, or
  // if only the last call remains: that needs `may_finish`, and no staged item. Throws Error(kStorage), or
  // Error(kTryAgain) if the rows change faster than they are written.
  std::vector<std::string> WriteSections(size_t max_bytes, bool may_finish, ParallelRunner& runner);

 private:
  struct Table {
    Table(RowTable& source_table, CodeIndex& source_codes, bool is_ball_category, bool refits);
    Table(const Table&) = delete;
    Table& operator=(const Table&) = delete;
    ~Table() { table.SetChangeTracker(nullptr); }

    RowTable& table;
    CodeIndex& codes;
    const bool has_copies;  // Its balls may also be in other tables.
    bool may_need_refit;
    RowChangeTracker tracker;
    TableManifest manifest;
    std::optional<RowId> next_row = 0;  // Of the first pass.
    std::optional<IndexImageCodec::Outline> outline;
    size_t next_subtree = 0;
    uint64_t written_row_count = 0;
    bool has_rewritten_rows = false;
    bool has_outdated_fit = false;
  };

  // These methods return false if the budget or a refit has ended the call.
  bool WriteFirstPass(Table& table, ParallelRunner& runner);
  bool WriteChangedRows(Table& table);
  // Returns the row after the last one that it has taken, or nothing if no unsaved row follows.
  std::optional<RowId> WriteRowSection(Table& table, RowId first_row, bool is_first_pass);
  void WriteManifest();
  uint32_t AddSection(ImageOutput output);

  CategorizedItemIndex& items_;
  CategorizedBallIndex& balls_;
  const size_t section_bytes_;
  const bool refits_balls_;
  std::array<std::deque<Table>, 2> tables_;  // Of the items and of the balls, by category.
  uint32_t section_count_ = 0;
  bool is_finished_ = false;
  // These two fields belong to the current call.
  std::vector<std::string> sections_;
  int64_t remaining_bytes_ = 0;
};

// Loads the selected IDs of an image. The indexes must be empty, and must be destroyed if the load does not
// finish. Afterward they need IndexItems and IndexBalls, since rows that changed during the writing lack
// codes.
class IndexImageLoader {
 public:
  // Returns a section that has passed its checksum, or throws Error. Calls may run concurrently.
  using SectionReader = std::function<std::string(uint32_t section)>;

  // Reads the manifest. An empty `is_selected` selects all IDs.
  IndexImageLoader(CategorizedItemIndex& items, CategorizedBallIndex& balls, uint32_t section_count,
                   SectionReader read_section, std::function<bool(uint64_t id)> is_selected = {});

  // Loads about `max_section_count` sections of the items and as many of the balls. Returns whether the load
  // has finished. Throws Error(kStorage).
  bool LoadSections(size_t max_section_count, ParallelRunner& runner);

 private:
  struct Table {
    RowTable& table;
    CodeIndex& codes;
    bool has_copies;
    TableManifest manifest;
    size_t next_row_section = 0;
    size_t next_subtree_section = 0;
    // The index is a saved row ID. The value is 0 until a section has the row, and then encodes its new ID
    // and its views.
    std::vector<uint64_t> loaded_rows;
    std::optional<std::vector<IndexImageCodec::SubtreeTarget>> subtrees;
  };

  // Returns the number of sections that it has loaded, which is 0 once the table is complete.
  size_t LoadBatch(Table& table, ParallelRunner& runner);
  void LoadRows(Table& table, std::span<const uint32_t> sections, ParallelRunner& runner);
  void LoadSubtrees(Table& table, uint32_t section);

  CategorizedBallIndex& balls_;
  const SectionReader read_section_;
  const std::function<bool(uint64_t)> is_selected_;
  std::array<std::deque<Table>, 2> tables_;  // These are the unfinished ones of the items and of the balls.
};

}  // namespace snapknn::index
