#include "index/index_image.h"

#include "base/probe.h"
#include "base/scheduling.h"

namespace snapknn::index {
namespace {

// The columns of a section of rows. The contents of its live rows follow them.
struct RowColumns {
  void Transfer(auto& stream) {
    stream.TransferVector(rows);
    stream.TransferVector(entry_counts);
    stream.TransferVector(need_codes);
    stream.TransferVector(tag_numbers);
    stream.TransferSize(tags);
    for (std::string& tag : tags) stream.TransferVector(tag);
    stream.TransferVector(ids);
    stream.TransferVector(views);
    stream.TransferVector(copies);
  }

  std::vector<RowId> rows;
  std::vector<uint32_t> entry_counts;  // It is 0 for a free row.
  // These two columns have a value per live row. tag_numbers is empty if no row has a tag.
  std::vector<uint8_t> need_codes;
  std::vector<uint32_t> tag_numbers;
  std::vector<std::string> tags;
  // These columns have a value per entry, but `copies` only in a table that has copies.
  std::vector<uint64_t> ids;
  std::vector<ViewSet> views;
  std::vector<CategorizedBallIndex::Copies> copies;
};

void TransferManifest(auto& stream, auto& manifest) {
  stream.TransferValues(manifest.row_id_limit, manifest.row_count, manifest.outline_section);
  stream.TransferVector(manifest.row_sections);
  stream.TransferVector(manifest.subtree_sections);
  stream.TransferVector(manifest.freed_rows);
}

// These are the values of IndexImageLoader::Table::loaded_rows.
constexpr uint64_t kOmittedRow = uint64_t{1} << 63 | kNoRow;
uint64_t EncodeLoadedRow(RowId row, ViewSet views) { return uint64_t{1} << 63 | uint64_t{views} << 32 | row; }

}  // namespace

IndexImageWriter::Table::Table(RowTable& source_table, CodeIndex& source_codes, bool is_ball_category,
                               bool refits)
    : table(source_table),
      codes(source_codes),
      has_copies(is_ball_category),
      may_need_refit(refits),
      tracker(table.GetStore().GetRowIdLimit()) {
  table.SetChangeTracker(&tracker);
}

uint32_t IndexImageWriter::AddSection(ImageOutput output) {
  remaining_bytes_ -= std::ssize(output.GetBytes());
  sections_.push_back(std::move(output.GetBytes()));
  return section_count_++;
}

std::optional<RowId> IndexImageWriter::WriteRowSection(Table& source, RowId first_row, bool is_first_pass) {
  const RowTable& table = source.table;
  const size_t row_bytes = table.GetStore().GetRowBytes();
  const size_t max_row_count = section_bytes_ / row_bytes + 1;
  const std::vector<RowId> rows = source.tracker.TakeUnsavedRows(first_row, max_row_count);
  std::optional<RowId> next_row = rows.size() < max_row_count ? std::nullopt : std::optional(rows.back() + 1);
  RowColumns columns;
  std::vector<RowId> live_rows;
  absl::flat_hash_map<TagView, uint32_t> tag_numbers;
  size_t tag_bytes = 0;
  for (const RowId row : rows) {
    CountIterationAndYield();
    const bool is_full = tag_bytes > section_bytes_;
    if (is_full) next_row = std::min(next_row.value_or(row), row);
    if (is_full || !table.CanVisitRowEntries(row)) {
      source.tracker.MarkUnsaved(row);
      continue;
    }
    const size_t first_entry = columns.ids.size();
    table.VisitRowEntries(row, [&](uint64_t id, ViewSet views) {
      columns.ids.push_back(id);
      columns.views.push_back(views);
      if (source.has_copies) columns.copies.push_back(balls_.GetCopies(id));
    });
    columns.rows.push_back(row);
    columns.entry_counts.push_back(columns.ids.size() - first_entry);
    if (!table.IsLive(row)) continue;
    live_rows.push_back(row);
    columns.need_codes.push_back(table.NeedsCodes(row) ? 1 : 0);
    if (table.GetTags().IsUnused()) continue;
    const auto [entry, is_new] = tag_numbers.try_emplace(table.GetTag(row), columns.tags.size());
    if (is_new) tag_bytes += columns.tags.emplace_back(table.GetTag(row).GetBytes()).size();
    columns.tag_numbers.push_back(entry->second);
  }
  if (columns.rows.empty()) return next_row;

  ImageOutput output;
  columns.Transfer(output);
  std::string& bytes = output.GetBytes();
  const size_t offset = bytes.size();
  bytes.resize(offset + live_rows.size() * row_bytes);
  table.GetStore().ReadRows(live_rows, std::as_writable_bytes(std::span(bytes).subspan(offset)));
  // The first pass has each row once, so its sections keep the order of the file.
  std::vector<uint32_t>& numbers = source.manifest.row_sections;
  numbers.insert(is_first_pass ? numbers.end() : numbers.begin(), AddSection(std::move(output)));
  source.has_rewritten_rows |= !is_first_pass;
  source.written_row_count += columns.rows.size();
  return next_row;
}

bool IndexImageWriter::WriteFirstPass(Table& table, ParallelRunner& runner) {
  constexpr size_t kSubtreesPerSection = 2;
  const bool starts_refit = !table.codes.IsRefitting() && std::exchange(table.may_need_refit, false) &&
                            table.codes.HasRemovedRowsSinceFit();
  if (starts_refit) {
    CountProbe("balls_refitted_for_erasure");
    table.codes.RequestRefit();
  }
  // Only the codes of the newest generation are saved.
  if (starts_refit || (!table.outline && table.codes.IsRefitting())) {
    table.codes.IndexNewRows(table.table, runner);
    return false;
  }
  while (table.next_row && remaining_bytes_ > 0)
    table.next_row = WriteRowSection(table, *table.next_row, /*is_first_pass=*/true);
  if (remaining_bytes_ <= 0) return false;
  if (!table.outline) {
    ImageOutput output;
    table.has_outdated_fit = table.codes.HasRemovedRowsSinceFit();
    table.outline = IndexImageCodec::WriteOutline(
        table.codes, section_bytes_ / kSubtreesPerSection / table.codes.GetSpace().dimension, output);
    table.manifest.outline_section = AddSection(std::move(output));
  }
  while (table.next_subtree < table.outline->subtrees.size() && remaining_bytes_ > 0) {
    ImageOutput output;
    table.next_subtree = IndexImageCodec::WriteSubtrees(table.codes, *table.outline, table.next_subtree,
                                                        section_bytes_, output);
    table.manifest.subtree_sections.push_back(AddSection(std::move(output)));
  }
  return table.next_subtree == table.outline->subtrees.size();
}

bool IndexImageWriter::WriteChangedRows(Table& table) {
  constexpr size_t kMaxWritesPerRow = 4;
  const size_t row_id_limit = table.table.GetStore().GetRowIdLimit();
  const size_t old_section_count = sections_.size();
  std::optional<RowId> row = 0;
  while (row && remaining_bytes_ > 0) row = WriteRowSection(table, *row, /*is_first_pass=*/false);
  if (sections_.size() > old_section_count) CountProbe("image_row_rewritten");
  if (row && table.written_row_count > kMaxWritesPerRow * row_id_limit)
    throw Error(ErrorCode::kTryAgain, "an index of {} rows changes faster than it is saved", row_id_limit);
  return !row;
}

void IndexImageWriter::WriteManifest() {
  ImageOutput output;
  const std::vector<std::string> labels = items_.GetCategories().ListLabels();
  output.TransferSize(labels);
  for (const std::string& label : labels) output.TransferVector(label);
  for (std::deque<Table>& tables : tables_) {
    output.TransferSize(tables);
    for (Table& table : tables) {
      table.manifest.row_id_limit = table.table.GetStore().GetRowIdLimit();
      table.manifest.row_count = table.table.GetStore().GetRowCount();
      table.manifest.freed_rows = table.tracker.GetFreedRows();
      TransferManifest(output, table.manifest);
    }
  }
  AddSection(std::move(output));
}

std::vector<std::string> IndexImageWriter::WriteSections(size_t max_bytes, bool may_finish,
                                                         ParallelRunner& runner) {
  const auto add_tables = [&](auto& indexes, std::deque<Table>& tables, bool has_balls) {
    for (size_t category = tables.size(); category < indexes.size(); ++category)
      tables.emplace_back(indexes[category].table_, indexes[category].codes_, has_balls && category > 0,
                          has_balls && refits_balls_);
  };
  add_tables(items_.indexes_, tables_[0], /*has_balls=*/false);
  add_tables(balls_.indexes_, tables_[1], /*has_balls=*/true);
  remaining_bytes_ = static_cast<int64_t>(std::min<size_t>(max_bytes, INT64_MAX));
  const auto holds_for_all = [&](const auto& predicate) {
    return std::ranges::all_of(tables_[0], predicate) && std::ranges::all_of(tables_[1], predicate);
  };
  is_finished_ = holds_for_all([&](Table& table) { return WriteFirstPass(table, runner); }) && may_finish &&
                 holds_for_all([](const Table& table) { return !table.table.HasStagedEntries(); }) &&
                 holds_for_all([&](Table& table) { return WriteChangedRows(table); });
  if (is_finished_) WriteManifest();
  return std::exchange(sections_, {});
}

IndexImageLoader::IndexImageLoader(CategorizedItemIndex& items, CategorizedBallIndex& balls,
                                   uint32_t section_count, SectionReader read_section,
                                   std::function<bool(uint64_t)> is_selected)
    : balls_(balls), read_section_(std::move(read_section)), is_selected_(std::move(is_selected)) {
  const std::string bytes = read_section_(section_count - 1);
  ImageInput input(bytes);
  std::vector<std::string> labels;
  input.TransferSize(labels);
  for (std::string& label : labels) {
    input.TransferVector(label);
    items.categories_.AddCategory(label);
  }
  const auto add_tables = [&](auto& indexes, std::deque<Table>& tables, bool has_balls) {
    const auto category_count = input.TakeValue<uint64_t>();
    indexes.AddIndexes(category_count);
    for (uint32_t category = 0; category < category_count; ++category) {
      auto& index = indexes.indexes_[category];
      tables.push_back({index.table_, index.codes_, has_balls && category > 0});
      TransferManifest(input, tables.back().manifest);
    }
  };
  add_tables(items, tables_[0], /*has_balls=*/false);
  add_tables(balls, tables_[1], /*has_balls=*/true);
}

void IndexImageLoader::LoadRows(Table& target, std::span<const uint32_t> sections, ParallelRunner& runner) {
  struct Section {
    std::string bytes;
    RowColumns columns;
    std::vector<Tag> tags;
    const std::byte* contents = nullptr;
  };
  const size_t row_bytes = target.table.GetStore().GetRowBytes();
  std::vector<Section> parsed(sections.size());
  runner.RunTasks(sections.size(), [&](size_t index) {
    auto& [bytes, columns, tags, contents] = parsed[index];
    bytes = read_section_(sections[index]);
    ImageInput input(bytes);
    columns.Transfer(input);
    for (const std::string& tag : columns.tags) tags.emplace_back(tag);
    contents =
        reinterpret_cast<const std::byte*>(input.TakeBytes(columns.need_codes.size() * row_bytes).data());
  });

  // The first selected entry of each row creates it.
  std::vector<NewEntry> first_entries;
  std::vector<RowId> saved_rows;
  std::vector<std::pair<NewEntry, size_t>> further_entries;
  first_entries.reserve(parsed.size() * parsed.front().columns.rows.size());
  saved_rows.reserve(first_entries.capacity());
  for (const auto& [bytes, columns, tags, contents] : parsed) {
    YieldIfDue();
    for (size_t index = 0, live_index = 0, end_entry = 0; index < columns.rows.size(); ++index) {
      const size_t first_entry = std::exchange(end_entry, end_entry + columns.entry_counts[index]);
      const bool is_superseded = target.loaded_rows[columns.rows[index]] != 0;
      if (!is_superseded) target.loaded_rows[columns.rows[index]] = kOmittedRow;
      for (size_t entry = first_entry; entry < end_entry && !is_superseded; ++entry) {
        if (is_selected_ && !is_selected_(columns.ids[entry])) continue;
        if (target.has_copies) balls_.RestoreCopies(columns.ids[entry], columns.copies[entry]);
        const NewEntry new_entry{columns.ids[entry], contents + live_index * row_bytes, columns.views[entry],
                                 tags.empty() ? TagView() : TagView(tags[columns.tag_numbers[live_index]]),
                                 columns.need_codes[live_index] != 0};
        if (!first_entries.empty() && first_entries.back().row_bytes == new_entry.row_bytes) {
          further_entries.emplace_back(new_entry, first_entries.size() - 1);
        } else {
          first_entries.push_back(new_entry);
          saved_rows.push_back(columns.rows[index]);
        }
      }
      live_index += end_entry > first_entry ? 1 : 0;
    }
  }
  const std::vector<RowId> rows = target.table.AddRows(first_entries, runner);
  for (const auto& [entry, index] : further_entries) target.table.AddEntryToRow(entry, rows[index]);
  target.table.TakeChangedRows();
  for (size_t index = 0; index < rows.size(); ++index)
    target.loaded_rows[saved_rows[index]] = EncodeLoadedRow(rows[index], 0);
}

void IndexImageLoader::LoadSubtrees(Table& table, uint32_t section) {
  const auto translate_block = [&](CodeBlock& block) {
    for (const RowId row : block.rows) {
      if (row != kNoRow) __builtin_prefetch(&table.loaded_rows[row], 1);
    }
    for (size_t column = 0; column < block.rows.size(); ++column) {
      if (block.rows[column] == kNoRow) continue;
      // A row that has moved during the writing may be in two subtrees.
      const uint64_t value = std::atomic_ref(table.loaded_rows[block.rows[column]])
                                 .exchange(kOmittedRow, std::memory_order_relaxed);
      block.rows[column] = static_cast<RowId>(value);
      for (size_t view = 0; view < kSearchableViewCount; ++view)
        block.visible_columns[view] |= (value >> (32 + view) & 1) << column;
    }
  };
  const std::string bytes = read_section_(section);
  ImageInput input(bytes);
  IndexImageCodec::ReadSubtrees(table.codes, *table.subtrees, translate_block, input);
}

size_t IndexImageLoader::LoadBatch(Table& table, ParallelRunner& runner) {
  const TableManifest& manifest = table.manifest;
  const auto take_sections = [&](std::span<const uint32_t> sections, size_t& next_index, size_t max_count) {
    const size_t count = std::min(max_count, sections.size() - next_index);
    return sections.subspan(std::exchange(next_index, next_index + count), count);
  };
  if (table.next_row_section == 0) {
    table.loaded_rows.resize(manifest.row_id_limit);
    table.table.ReserveIds(manifest.row_count);
  }
  const size_t thread_count = runner.GetThreadCount();
  if (const auto sections = take_sections(manifest.row_sections, table.next_row_section, thread_count);
      !sections.empty()) {
    LoadRows(table, sections, runner);
    return sections.size();
  }
  if (!table.subtrees) {
    for (const RowId row : manifest.freed_rows) table.loaded_rows[row] = kOmittedRow;
    // The views are final only now, since an entry may join an earlier row with the same contents.
    for (uint64_t& value : table.loaded_rows) {
      const auto row = static_cast<RowId>(value);
      value = value == 0 || row == kNoRow ? kOmittedRow : EncodeLoadedRow(row, table.table.GetViews(row));
    }
    const std::string bytes = read_section_(manifest.outline_section);
    ImageInput input(bytes);
    table.subtrees = IndexImageCodec::ReadOutline(table.codes, table.table, input);
  }
  constexpr size_t kSubtreeSectionsPerThread = 4;
  const auto sections = take_sections(manifest.subtree_sections, table.next_subtree_section,
                                      kSubtreeSectionsPerThread * thread_count);
  runner.RunTasks(sections.size(), [&](size_t index) { LoadSubtrees(table, sections[index]); });
  if (sections.empty()) IndexImageCodec::FinishReading(table.codes, table.table, runner);
  return sections.size();
}

bool IndexImageLoader::LoadSections(size_t max_section_count, ParallelRunner& runner) {
  // Each index has serial sections, during which the threads work on the other one.
  runner.RunTasks(tables_.size(), [&](size_t task) {
    std::deque<Table>& tables = tables_[task];
    for (size_t count = 0; count < max_section_count && !tables.empty();) {
      const size_t batch_size = LoadBatch(tables.front(), runner);
      if (batch_size == 0) tables.pop_front();
      count += batch_size;
    }
  });
  return tables_[0].empty() && tables_[1].empty();
}

}  // namespace snapknn::index
