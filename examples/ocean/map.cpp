#include "map.h"

#include <fmt/format.h>
#include <png.h>
#include <unistd.h>

#include <array>
#include <cmath>
#include <random>
#include <stdexcept>
#include <system_error>

namespace ocean {
namespace {

constexpr int width = 1440, height = 680, legend_height = 40;
constexpr double pixel_degrees = 360.0 / width;
constexpr double coldest = -2, warmest = 31;

using Colour = std::array<double, 3>;
using Pixel = std::array<std::uint8_t, 3>;
constexpr Colour white{245, 249, 252}, background{28, 30, 36};

Colour blend(const Colour& from, const Colour& to, double share) {
  share = std::clamp(share, 0.0, 1.0);
  return {std::lerp(from[0], to[0], share), std::lerp(from[1], to[1], share),
          std::lerp(from[2], to[2], share)};
}

Colour sea_colour(double celsius) {
  static constexpr std::array<Colour, 8> scale{{{22, 32, 92},
                                                {30, 72, 150},
                                                {32, 122, 180},
                                                {48, 168, 176},
                                                {132, 198, 140},
                                                {236, 206, 96},
                                                {236, 132, 56},
                                                {178, 36, 48}}};
  const double place = std::clamp((celsius - coldest) / (warmest - coldest), 0.0, 0.999) * (scale.size() - 1);
  const auto below = static_cast<std::size_t>(place);
  return blend(scale[below], scale[below + 1], place - std::floor(place));
}

class Picture {
 public:
  Picture(const Plan& plan, const std::vector<Array<Surface>>& surfaces, const Dataset& relief)
      : grid_(plan.grid), relief_(relief), world_(plan.grid.world()) {
    for (std::size_t n = 0; n < surfaces.size(); n++) {
      for_each_column(plan.tiles[n].box, [&](int i, int j) {
        if (grid_.wet_levels(i, j) > 0) world_(i, j) = surfaces[n](i, j);
      });
    }
    for_each_column({0, width, 0, height}, [&](int x, int y) { colours_(x, y) = ground(x, y); });
    draw_currents();
    draw_legend();
  }

  std::vector<Pixel> pixels() const {
    std::vector<Pixel> pixels;
    for (int y = 0; y < height + legend_height; y++) {
      for (int x = 0; x < width; x++) {
        const auto part = [&](int n) { return static_cast<std::uint8_t>(colours_(x, y)[n]); };
        pixels.push_back({part(0), part(1), part(2)});
      }
    }
    return pixels;
  }

 private:
  struct Sample {
    double wet = 0, celsius = 0, ice = 0, u = 0, v = 0;
  };

  // Bilinear, over the wet cells only.
  Sample sample(double x, double y) const {
    const double column = x * grid_.nx / width - 0.5, row = (height - y) * grid_.ny / height - 0.5;
    const int west = static_cast<int>(std::floor(column)), south = static_cast<int>(std::floor(row));
    Sample sum;
    for (const int j : {south, south + 1}) {
      for (const int i : {west, west + 1}) {
        if (grid_.wet_levels(i, j) == 0) continue;
        const double weight = (1 - std::abs(column - i)) * (1 - std::abs(row - j));
        const Surface& cell = world_((i + grid_.nx) % grid_.nx, j);
        sum = {sum.wet + weight, sum.celsius + weight * cell.temperature, sum.ice + weight * cell.ice,
               sum.u + weight * cell.u, sum.v + weight * cell.v};
      }
    }
    if (sum.wet == 0) return sum;
    return {sum.wet, sum.celsius / sum.wet, sum.ice / sum.wet, sum.u / sum.wet, sum.v / sum.wet};
  }

  double altitude(double x, double y) const {
    return relief_.at(west_edge + x * pixel_degrees, north_edge - y * pixel_degrees);
  }

  bool is_sea(double x, double y) const { return altitude(x, y) < 0 && sample(x, y).wet > 0; }

  Colour ground(int left, int top) const {
    const double x = left + 0.5, y = top + 0.5;
    if (is_sea(x, y)) {
      const Sample sea = sample(x, y);
      return blend(sea_colour(sea.celsius), white, sea.ice / (sea.ice + 0.15) * 1.05);
    }
    const double slope = std::max(altitude(x + 1, y + 1), 0.0) - std::max(altitude(x - 1, y - 1), 0.0);
    return blend({44, 46, 50}, {150, 146, 138}, 0.15 + altitude(x, y) / 9000 + slope / 4000);
  }

  // Floats dropped at random leave trails, longer and brighter where the current is fast.
  void draw_currents() {
    constexpr int floats = 9000, longest_trail = 40;
    std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same run gives the same picture.
    for (int n = 0; n < floats; n++) {
      double x = static_cast<double>(random() % width), y = static_cast<double>(random() % height);
      for (int age = 0; age < longest_trail && y >= 0 && y < height && is_sea(x, y); age++) {
        const Sample sea = sample(x, y);
        const double speed = std::hypot(sea.u, sea.v);
        if (speed < 0.001 * (age + 10)) break;
        Colour& colour = colours_(static_cast<int>(x), static_cast<int>(y));
        colour = blend(colour, white, std::min(0.12 + 1.5 * speed, 0.55) * (age + 8) / (longest_trail + 8));
        x = std::fmod(x + sea.u / speed + width, width);
        y -= sea.v / speed;
      }
    }
  }

  void draw_legend() {
    constexpr int left = width / 3, span = width / 3;
    for_each_column({0, width, height, height + legend_height}, [&](int x, int y) {
      const bool bar = x >= left && x < left + span && y >= height + 8 && y < height + 18;
      colours_(x, y) = bar ? sea_colour(std::lerp(coldest, warmest, (x - left) / double{span})) : background;
    });
    for (int celsius = 0; celsius < warmest; celsius += 10) {
      const int x = left + static_cast<int>((celsius - coldest) / (warmest - coldest) * span);
      write(x - 12, height + 23, fmt::format("{}oC", celsius));
    }
  }

  // Each glyph is five rows of three dots: an octal digit a row.
  void write(int left, int top, const std::string& text) {
    static constexpr std::string_view letters = "0123oC";
    static constexpr std::array glyphs{075557, 026227, 071747, 071717, 025200, 074447};
    for (const char letter : text) {
      for_each_column({0, 6, 0, 10}, [&](int x, int y) {
        if ((glyphs[letters.find(letter)] >> (14 - y / 2 * 3 - x / 2) & 1) != 0)
          colours_(left + x, top + y) = white;
      });
      left += 8;
    }
  }

  const Grid& grid_;
  const Dataset& relief_;
  Array<Surface> world_;
  Array<Colour> colours_{{0, width, 0, height + legend_height}};
};

}  // namespace

void check_map_file(const std::string& file) {
  const std::filesystem::path path = std::filesystem::absolute(file);
  const std::string what = "cannot write the map " + file;
  if (std::filesystem::is_directory(path)) throw std::system_error(EISDIR, std::generic_category(), what);
  if (access((std::filesystem::exists(path) ? path : path.parent_path()).c_str(), W_OK) != 0) {
    throw std::system_error(errno, std::generic_category(), what);
  }
}

void draw_map(const std::string& file, const Plan& plan, const std::vector<Array<Surface>>& surfaces,
              const Dataset& relief) {
  const std::vector<Pixel> pixels = Picture(plan, surfaces, relief).pixels();
  png_image image{};
  image.version = PNG_IMAGE_VERSION;
  image.width = width;
  image.height = height + legend_height;
  image.format = PNG_FORMAT_RGB;
  if (png_image_write_to_file(&image, file.c_str(), 0, pixels.data(), 0, nullptr) == 0) {
    throw std::runtime_error(fmt::format("cannot write the map {}: {}", file, image.message));
  }
}

}  // namespace ocean
